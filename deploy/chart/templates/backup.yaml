{{- with .Values.backup }}
{{- if .to }}
{{- if not (or (hasPrefix "s3://" .to) .claimName) }}
{{- fail "backup.to must be s3://BUCKET/PREFIX, unless there is a backup.claimName" }}
{{- end }}
{{- $labels := include "stet.labels" (list $ "backup") -}}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
  labels: {{- $labels | nindent 4 }}
spec:
  schedule: {{ quote .schedule }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        metadata:
          labels: {{- $labels | nindent 12 }}
        spec:
          {{- include "stet.pod" (list $ .) | nindent 10 }}
          restartPolicy: Never # the job tries again in a new pod, and the failed one keeps its log
          containers:
            - name: backup
              {{- include "stet.container" $ | nindent 14 }}
              resources: {{ toJson .resources }}
              command:
                - sh
                - -ec
                - |
                  export STET_TOKEN="$(stet token --secret-file /etc/stet/secret --subject backups --admin '*')"
                  exec stet backup "$@"
                - sh
                - {{ quote .to }}
                - --server=http://{{ $.Release.Name }}-server:7380
                - --encrypt-to={{ required "backup.encryptTo is needed: see stet backup-key" .encryptTo }}
              args: {{ include "stet.args" .extraArgs }}
              env: {{ toJson .env }}
              volumeMounts:
                - { name: secret, mountPath: /etc/stet, readOnly: true }
                {{- if .claimName }}
                - { name: backups, mountPath: /backups }
                {{- end }}
          volumes:
            - {{- include "stet.secretVolume" $ | nindent 14 }}
            {{- with .claimName }}
            - { name: backups, persistentVolumeClaim: { claimName: {{ quote . }} } }
            {{- end }}
{{- end }}
{{- end }}
