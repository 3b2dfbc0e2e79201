apiVersion: v2
name: stet
description: Sync for formatted text that people edit offline
version: 1.4.0
appVersion: 1.4.0
kubeVersion: ">=1.25.0-0"
home: https://github.com/stetsync/stet
