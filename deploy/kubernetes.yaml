# Build an image with Slackwater and your libraries, put its name below, then:
#   export SLACKWATER_TOKEN=$(openssl rand -hex 32)
#   printenv SLACKWATER_TOKEN | kubectl create secret generic slackwater --from-file=token=/dev/stdin
#   slackwater token workers | kubectl create secret generic slackwater-workers --from-file=token=/dev/stdin
#   kubectl apply -f deploy/kubernetes.yaml
# docs/guides/kubernetes.md says how to scale it, and how to add a standby.
apiVersion: v1
kind: ConfigMap
metadata: { name: slackwater }
data:
  SLACKWATER_ADDRESS: tcp://slackwater:8786
---
apiVersion: v1
kind: Service
metadata: { name: slackwater }
spec:
  selector: { app: slackwater-scheduler }
  ports:
    - { name: scheduler, port: 8786 }
    - { name: dashboard, port: 8787 }
---
# A second way to the scheduler, for a worker whose node is late to learn the first one's new route.
apiVersion: v1
kind: Service
metadata: { name: slackwater-direct }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: slackwater-scheduler }
  ports: [{ name: scheduler, port: 8786 }]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: slackwater-scheduler }
spec:
  serviceName: slackwater
  replicas: 1
  selector: { matchLabels: { app: slackwater-scheduler } }
  template:
    metadata: { labels: { app: slackwater-scheduler, role: slackwater-scheduler } }
    spec:
      containers:
        - name: scheduler
          image: your-image
          command: [slackwater, scheduler, --host=0.0.0.0, --contact-address=slackwater-direct, --dashboard-port=8787, --health-port=8788, --state-dir=/state/slackwater]
          envFrom: [{ configMapRef: { name: slackwater-standby, optional: true } }]
          env:
            - { name: SLACKWATER_TOKEN, valueFrom: { secretKeyRef: { name: slackwater, key: token } } }
          # It answers only once it has read its state folder, which may take minutes.
          startupProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 5, failureThreshold: 180 }
          livenessProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 10, failureThreshold: 12 }
          readinessProbe: { httpGet: { path: /ready, port: 8788 }, timeoutSeconds: 5 }
          resources:
            requests: { cpu: "2", memory: 8Gi }
          volumeMounts: [{ name: state, mountPath: /state }]
  volumeClaimTemplates:
    - metadata: { name: state }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 50Gi } } }
---
apiVersion: apps/v1
kind: StatefulSet # so that a worker finds its spill folder again
metadata: { name: slackwater-workers }
spec:
  serviceName: slackwater-workers
  podManagementPolicy: Parallel
  replicas: 8
  selector: { matchLabels: { app: slackwater-worker } }
  template:
    metadata: { labels: { app: slackwater-worker } }
    spec:
      # SIGTERM drains a worker, which exits once its tasks have ended. Allow for your longest.
      terminationGracePeriodSeconds: 3600
      # Slackwater takes each pod for a machine, so copies meant to be apart need pods apart.
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: slackwater-worker } }
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: slackwater-worker } }
      containers:
        - name: worker
          image: your-image
          command: [slackwater, worker, --health-port=8788, --slots=4, --resources=scripts=0, --spill-dir=/spill, --spill-limit=90GiB]
          envFrom:
            - configMapRef: { name: slackwater }
            - configMapRef: { name: slackwater-standby, optional: true }
          env:
            - { name: SLACKWATER_TOKEN, valueFrom: { secretKeyRef: { name: slackwater-workers, key: token } } }
            - { name: SLACKWATER_HOST, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: SLACKWATER_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: SLACKWATER_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
          startupProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 5, failureThreshold: 60 }
          # One that has hung can't drain, so it is not given the pod's grace.
          livenessProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 10, failureThreshold: 30, terminationGracePeriodSeconds: 60 }
          readinessProbe: { httpGet: { path: /ready, port: 8788 }, timeoutSeconds: 5 }
          resources:
            requests: { cpu: "4", memory: 16Gi }
            limits: { memory: 16Gi } # the worker reads its cap from this
          volumeMounts: [{ name: spill, mountPath: /spill }]
  volumeClaimTemplates:
    - metadata: { name: spill }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
# Only these workers run submitted scripts. Keep them off spot machines, and don't autoscale them.
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: slackwater-scripts }
spec:
  serviceName: slackwater-scripts
  podManagementPolicy: Parallel
  replicas: 2 # so that one takes new scripts while the other is replaced
  selector: { matchLabels: { app: slackwater-scripts } }
  template:
    metadata:
      labels: { app: slackwater-scripts }
      annotations: { cluster-autoscaler.kubernetes.io/safe-to-evict: "false" }
    spec:
      terminationGracePeriodSeconds: 43200 # allow for your longest script
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: slackwater-scripts } }
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector: { matchLabels: { app: slackwater-scripts } }
      containers:
        - name: worker
          image: your-image
          command: [slackwater, worker, --health-port=8788, --slots=1, --spill-dir=/spill, --spill-limit=90GiB]
          envFrom:
            - configMapRef: { name: slackwater }
            - configMapRef: { name: slackwater-standby, optional: true }
          env:
            - { name: SLACKWATER_TOKEN, valueFrom: { secretKeyRef: { name: slackwater-workers, key: token } } }
            - { name: SLACKWATER_HOST, valueFrom: { fieldRef: { fieldPath: status.podIP } } }
            - { name: SLACKWATER_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: SLACKWATER_ZONE, valueFrom: { fieldRef: { fieldPath: "metadata.labels['topology.kubernetes.io/zone']" } } }
          startupProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 5, failureThreshold: 60 }
          # One that has hung can't drain, so it is not given the pod's grace.
          livenessProbe: { httpGet: { path: /health, port: 8788 }, timeoutSeconds: 10, failureThreshold: 30, terminationGracePeriodSeconds: 60 }
          readinessProbe: { httpGet: { path: /ready, port: 8788 }, timeoutSeconds: 5 }
          resources:
            requests: { cpu: "2", memory: 16Gi }
            limits: { memory: 16Gi }
          volumeMounts: [{ name: spill, mountPath: /spill }]
  volumeClaimTemplates:
    - metadata: { name: spill }
      spec: { accessModes: [ReadWriteOnce], resources: { requests: { storage: 100Gi } } }
---
# A drain of nodes leaves workers that can take the others' results, and one that can take scripts.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: slackwater-workers }
spec:
  maxUnavailable: 25%
  selector: { matchLabels: { app: slackwater-worker } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: slackwater-scripts }
spec:
  maxUnavailable: 1
  selector: { matchLabels: { app: slackwater-scripts } }
