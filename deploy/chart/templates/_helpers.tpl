{{/* Labels and selectors. It takes (list $ "store"). */}}
{{- define "stet.labels" -}}
app.kubernetes.io/name: stet
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* The domain in which each store pod has a name that outlives it. */}}
{{- define "stet.storeDomain" -}}
{{ .Release.Name }}-store.{{ .Release.Namespace }}.svc
{{- end }}

{{/* The founding nodes' addresses, with commas. */}}
{{- define "stet.founders" -}}
{{- range $i := until (int .Values.store.founders) -}}
{{ if $i }},{{ end }}{{ $.Release.Name }}-store-{{ $i }}.{{ include "stet.storeDomain" $ }}:7400
{{- end }}
{{- end }}

{{/* What all pods have in common. It takes (list $ .Values.store). */}}
{{- define "stet.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (first .).Values.imagePullSecrets }}
nodeSelector: {{ toJson (last .).nodeSelector }}
tolerations: {{ toJson (last .).tolerations }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{/* What all containers have in common. */}}
{{- define "stet.container" -}}
image: {{ .Values.image | quote }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
{{- end }}

{{/* A node's resources. With no limit on its memory, it would take the whole machine's for its own. */}}
{{- define "stet.resources" -}}
{{- $resources := deepCopy (.resources | default dict) -}}
{{- with dig "requests" "memory" "" $resources -}}
{{- $resources = merge $resources (dict "limits" (dict "memory" .)) -}}
{{- end -}}
{{ toJson $resources }}
{{- end }}

{{/* A node's environment. It takes (list $ .Values.store). */}}
{{- define "stet.env" -}}
{{- $env := (last .).env | default list -}}
{{- if (first .).Values.zones -}}
{{- $label := dict "fieldPath" "metadata.labels['topology.kubernetes.io/zone']" -}}
{{- $env = prepend $env (dict "name" "ZONE" "valueFrom" (dict "fieldRef" $label)) -}}
{{- end -}}
{{ toJson $env }}
{{- end }}

{{- define "stet.secretVolume" -}}
name: secret
secret: { secretName: {{ .Values.secretName | quote }}, defaultMode: 0440 }
{{- end }}

{{/* A list of flags. Numbers among them must become strings. */}}
{{- define "stet.args" -}}
{{ toJson (toStrings .) }}
{{- end }}
