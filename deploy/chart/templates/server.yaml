{{- $labels := include "stet.labels" (list . "server") -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- $labels | nindent 4 }}
spec:
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: http, port: 7380 }
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ .Values.server.count }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson .Values.server.podAnnotations }}
    spec:
      {{- include "stet.pod" (list . .Values.server) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- if .Values.zones }}
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
        {{- end }}
      containers:
        - name: server
          {{- include "stet.container" . | nindent 10 }}
          resources: {{ include "stet.resources" .Values.server }}
          # Requests go on coming for a moment after a pod is told to stop. It then has 25 s to finish them.
          lifecycle: { preStop: { exec: { command: [sleep, "5"] } } }
          command:
            - stet
            - server
            - --stores={{ include "stet.founders" . }}
            - --listen=0.0.0.0:7380
            - --secret-file=/etc/stet/secret
            {{- if .Values.zones }}
            - --zone=$(ZONE)
            {{- end }}
          args: {{ include "stet.args" .Values.server.extraArgs }}
          env: {{ include "stet.env" (list . .Values.server) }}
          ports:
            - { name: http, containerPort: 7380 }
          # A server listens only once the store answers, so a liveness probe would restart it for the store's faults.
          readinessProbe:
            httpGet: { path: /readyz, port: 7380 }
            periodSeconds: 2
          volumeMounts:
            - { name: secret, mountPath: /etc/stet, readOnly: true }
      volumes:
        - {{- include "stet.secretVolume" . | nindent 10 }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-server
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 25%
  selector:
    matchLabels: {{- $labels | nindent 6 }}
