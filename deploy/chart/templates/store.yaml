{{- if lt (int .Values.store.count) (int .Values.store.founders) }}
{{- fail "store.count must be at least store.founders" }}
{{- end }}
{{- $labels := include "stet.labels" (list . "store") -}}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node is ready only once it has heard from its peers, so they must be able to find it before that.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - { name: raft, port: 7400 }
    - { name: owners, port: 7401 }
    - { name: metrics, port: 7410 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ .Release.Name }}-store
  replicas: {{ .Values.store.count }}
  # For the same reason, all start together. Upgrades still go one at a time, and wait for each to be ready.
  # Some versions of Kubernetes then ignore minReadySeconds, so the readiness probe has the pause.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations: {{ toJson .Values.store.podAnnotations }}
    spec:
      {{- include "stet.pod" (list . .Values.store) | nindent 6 }}
      {{- if .Values.store.onePerMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      {{- if .Values.zones }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      {{- end }}
      containers:
        - name: store
          {{- include "stet.container" . | nindent 10 }}
          resources: {{ include "stet.resources" .Values.store }}
          command:
            - sh
            - -ec
            - |
              founders={{ include "stet.founders" . }}
              index=${HOSTNAME##*-}
              if [ "$index" -lt {{ .Values.store.founders }} ]; then
                place="--peers $founders --index $index"
              else
                place="--join $founders --advertise $HOSTNAME.{{ include "stet.storeDomain" . }}:7400"
              fi
              {{- if .Values.zones }}
              place="$place --zone ${ZONE:?the pod has no topology.kubernetes.io/zone label}"
              {{- end }}
              exec stet store $place --listen 0.0.0.0 --http 0.0.0.0:7410 \
                --data /var/lib/stet --secret-file /etc/stet/secret "$@"
            - sh
            {{- with .Values.archive.to }}
            - {{ print "--archive=" . | quote }}
            {{- end }}
            {{- with .Values.archive.encryptTo }}
            - --archive-encrypt-to={{ . }}
            {{- end }}
          args: {{ include "stet.args" .Values.store.extraArgs }}
          env: {{ include "stet.env" (list . .Values.store) }}
          ports:
            - { name: raft, containerPort: 7400 }
            - { name: owners, containerPort: 7401 }
            - { name: metrics, containerPort: 7410 }
          # There is no liveness probe. A repair reads all of the node's data, which can take long, and with three
          # copies a needless restart while another node is down stops all saving.
          readinessProbe:
            httpGet: { path: "/readyz?after={{ .Values.store.readyAfter }}", port: 7410 }
            periodSeconds: 2
          volumeMounts:
            - { name: data, mountPath: /var/lib/stet }
            - { name: secret, mountPath: /etc/stet, readOnly: true }
      volumes:
        - {{- include "stet.secretVolume" . | nindent 10 }}
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.store.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ quote .Values.store.size }} }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-store
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
