# A fleet of three, for Kubernetes 1.30 or later. README.md says what to change and to create first.

# Give this account the bucket, as your cloud does it: see bucket-policy.json.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: roost
automountServiceAccountToken: false
---
# For clients. Any node takes any request.
apiVersion: v1
kind: Service
metadata:
  name: roost
spec:
  selector: { app.kubernetes.io/name: roost }
  ports:
    - { name: https, port: 443, targetPort: clients }
---
# For Prometheus, which must find the nodes that are not ready too. Nodes find each other in the bucket.
apiVersion: v1
kind: Service
metadata:
  name: roost-nodes
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: roost }
  ports:
    - { name: clients, port: 8080 }
---
# A StatefulSet for the sake of its names: databases are placed by name, so a restart moves no others.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: roost
spec:
  serviceName: roost-nodes
  replicas: 3
  podManagementPolicy: Parallel
  # Time for a new node to take its databases back before the next one leaves.
  minReadySeconds: 20
  selector:
    matchLabels: { app.kubernetes.io/name: roost }
  template:
    metadata:
      labels: { app.kubernetes.io/name: roost }
    spec:
      serviceAccountName: roost
      # Or the Service above would put ROOST_PORT and its like among the node's settings.
      enableServiceLinks: false
      # The pause before SIGTERM, the 25 s that a node may take after it, and some slack.
      terminationGracePeriodSeconds: 40
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: roost }
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: { app.kubernetes.io/name: roost }
      containers:
        - name: roost
          image: registry.example.com/roost:0.1.0
          args: [serve]
          env:
            - { name: ROOST_BUCKET, value: "s3://my-bucket/roost" }
            - { name: AWS_REGION, value: us-east-1 }
            - name: ROOST_NAME
              valueFrom: { fieldRef: { fieldPath: metadata.name } }
            - name: POD_IP
              valueFrom: { fieldRef: { fieldPath: status.podIP } }
            - { name: ROOST_ADVERTISE, value: "$(POD_IP):7070" }
            - { name: ROOST_THREADS, value: "2" }
            # Within the ephemeral storage below, which a node cannot see, with room for imports.
            - { name: ROOST_DISK_MB, value: "12288" }
            - { name: ROOST_KEYS, value: /etc/roost/keys/roost.pub }
            - { name: ROOST_TLS_CERT, value: /etc/roost/tls/tls.crt }
            - { name: ROOST_TLS_KEY, value: /etc/roost/tls/tls.key }
          ports:
            - { name: clients, containerPort: 8080 }
            - { name: peers, containerPort: 7070 }
          # No limit on CPU: throttling would stop the log's thread along with the others.
          resources:
            requests: { cpu: "2", memory: 4Gi, ephemeral-storage: 16Gi }
            limits: { memory: 4Gi }
          # A node listens only once the bucket has answered its probe.
          startupProbe:
            httpGet: { path: /health, port: clients, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 90
          # A stall of the bucket makes every node unready at once. One that is short is better
          # ridden out inside them, where requests are held, than met with refused connections.
          readinessProbe:
            httpGet: { path: /ready, port: clients, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 3
            failureThreshold: 4
          # Peers take over from a stuck node long before this. It only brings the capacity back.
          livenessProbe:
            httpGet: { path: /health, port: clients, scheme: HTTPS }
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          # A drain is often over before the Service has stopped sending connections.
          lifecycle:
            preStop: { sleep: { seconds: 5 } }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          # Whole directories, since a subPath would not follow its secret when that changes.
          volumeMounts:
            - { name: cache, mountPath: /var/cache/roost }
            - { name: keys, mountPath: /etc/roost/keys, readOnly: true }
            - { name: tls, mountPath: /etc/roost/tls, readOnly: true }
      volumes:
        - { name: cache, emptyDir: {} }
        - { name: keys, secret: { secretName: roost-keys } }
        - { name: tls, secret: { secretName: roost-tls, defaultMode: 0440 } }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: roost
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: { app.kubernetes.io/name: roost }
---
# Only nodes have any business with the peers' port.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: roost
spec:
  podSelector:
    matchLabels: { app.kubernetes.io/name: roost }
  policyTypes: [Ingress]
  ingress:
    - ports: [{ port: clients }]
    - ports: [{ port: peers }]
      from:
        - podSelector:
            matchLabels: { app.kubernetes.io/name: roost }
