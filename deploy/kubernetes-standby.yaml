# Adds a second scheduler to kubernetes.yaml. Put your etcd's members and your image below, then:
#   kubectl apply -f deploy/kubernetes-standby.yaml
#   kubectl rollout restart statefulset slackwater-scheduler    # wait until it is ready again
#   kubectl scale statefulset slackwater-standby --replicas=1
# Give clients both addresses. Workers that are running learn the second by themselves.
apiVersion: v1
kind: ConfigMap
metadata: { name: slackwater-standby }
data:
  SLACKWATER_ADDRESS: tcp://slackwater-direct:8786,tcp://slackwater-standby:8786
  SLACKWATER_ETCD: http://etcd-0.etcd:2379,http://etcd-1.etcd:2379,http://etcd-2.etcd:2379
---
apiVersion: v1
kind: Service
metadata: { name: slackwater-standby }
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app: slackwater-standby }
  ports:
    - { name: scheduler, port: 8786 }
    - { name: dashboard, port: 8787 }
---
apiVersion: apps/v1
kind: StatefulSet
metadata: { name: slackwater-standby }
spec:
  serviceName: slackwater-standby
  replicas: 0 # until the first scheduler, which has the cluster's work, has joined etcd
  selector: { matchLabels: { app: slackwater-standby } }
  template:
    metadata: { labels: { app: slackwater-standby, role: slackwater-scheduler } }
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector: { matchLabels: { role: slackwater-scheduler } }
      containers:
        - name: scheduler
          image: your-image
          command: [slackwater, scheduler, --host=0.0.0.0, --contact-address=slackwater-standby, --dashboard-port=8787, --health-port=8788, --state-dir=/state/slackwater]
          envFrom: [{ configMapRef: { name: slackwater-standby } }]
          env:
            - { name: SLACKWATER_TOKEN, valueFrom: { secretKeyRef: { name: slackwater, key: token } } }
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
# A standby is ready once it has caught up, so a drain of nodes always leaves one that can lead.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: slackwater-schedulers }
spec:
  minAvailable: 1
  selector: { matchLabels: { role: slackwater-scheduler } }
