apiVersion: v2
name: stet
description: Sync for formatted text that people edit offline
version: 1.5.0-dev
appVersion: 1.5.0-dev
kubeVersion: ">=1.25.0-0"
home: https://github.com/stetsync/stet
