# The three voters of the site "north", for Kubernetes 1.29 or later and its "restricted" pod
# security standard. Put your site's name in place of north.
#
# In step 2 of docs/deployment.md, name the hosts north-1.north.NAMESPACE.svc and so on. If other
# sites are outside the cluster, list names that resolve there too, and give each pod a load
# balancer that passes TLS through. After step 3, mend the lines that are marked EDIT, and run:
#
#   for n in 1 2 3; do tar -C north/nodes -czf north/north-$n.tgz north-$n; done
#   kubectl create secret generic north-nodes --from-file=north/north-{1,2,3}.tgz
#   kubectl apply -f packaging/site.yaml
#
# To change tokens, certificates or settings, pack the archives again, and add
# "--dry-run=client -o yaml | kubectl apply -f -" to the second line. They arrive once the kubelet
# has synced the secret. Only node.json, consortium.pem and bank.secret need a restart.
#
# A changed manifest restarts no pod. Delete one at a time, and wait until "status --check" passes.
# A node's heap gets a quarter of its container's memory, and its engine 10.7 of 16 GiB.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: north
spec:
  serviceName: north
  replicas: 3
  # Pods are then named as the nodes are: north-1, north-2 and north-3.
  ordinals:
    start: 1
  # No voter is ready until a majority runs.
  podManagementPolicy: Parallel
  # A rolling update could then stop one voter while another is down. Delete pods one at a time.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: crosscut
      app.kubernetes.io/instance: north
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: *labels
      initContainers:
        # The secret has an archive for each voter. The node itself sees only its own.
        # This keeps running, so that a changed secret revokes tokens and renews certificates.
        - name: unpack
          image: &image crosscut:0.7.0 # EDIT
          restartPolicy: Always
          command:
            - bash
            - -euc
            - |
              trap exit TERM
              while :; do
                sum=`sha256sum < "/secret/$NODE.tgz"`
                if [ "$sum" != "${last-}" ]; then
                  rm -rf /etc/crosscut/.new
                  mkdir -p /etc/crosscut/.new /etc/crosscut/keys
                  tar -xzf "/secret/$NODE.tgz" --strip-components=1 -C /etc/crosscut/.new
                  mv -f /etc/crosscut/.new/keys/* /etc/crosscut/keys/
                  mv -f /etc/crosscut/.new/node.json /etc/crosscut/
                  last=$sum
                fi
                sleep 2
              done
          startupProbe:
            exec: {command: [test, -f, /etc/crosscut/node.json]}
            periodSeconds: 1
            failureThreshold: 60
          env:
            - name: NODE
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
          resources:
            requests: {cpu: 100m, memory: 64Mi}
            limits: {memory: 64Mi}
          securityContext: &confined
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - {name: secret, mountPath: /secret, readOnly: true}
            - {name: config, mountPath: /etc/crosscut}
      containers:
        - name: node
          image: *image
          env:
            - name: CORES
              valueFrom:
                resourceFieldRef: {resource: requests.cpu}
            # A container that passes its limit is killed whole. So the engine gets what the node leaves.
            - {name: CROSSCUT_OPTS, value: "-XX:MaxRAMPercentage=25 -Dcrosscut.oneBudget=true -XX:ActiveProcessorCount=$(CORES)"}
          ports:
            - {name: https, containerPort: 7400}
            - {name: site, containerPort: 7401}
            - {name: gateway, containerPort: 7402}
          resources: # EDIT: these suit 400 million accounts in nine banks
            requests: {cpu: "4", memory: 16Gi}
            # A limit on CPU would stop the log's threads too, whenever a round has used it up.
            limits: {memory: 16Gi}
          securityContext: *confined
          # The first start after an upgrade may convert the ledger.
          startupProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
            failureThreshold: 720
          livenessProbe:
            httpGet: {path: /livez, port: https, scheme: HTTPS}
            periodSeconds: 20
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/crosscut, readOnly: true}
            - {name: data, mountPath: /var/lib/crosscut}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: secret
          secret:
            secretName: north-nodes
            defaultMode: 0440
        - name: config
          emptyDir: {medium: Memory, sizeLimit: 8Mi}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests:
            storage: 200Gi # EDIT
---
# Gives each voter its name, such as north-1.north. Voters must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: north
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: crosscut
    app.kubernetes.io/instance: north
  ports:
    - {name: https, port: 7400}
    - {name: site, port: 7401}
    - {name: gateway, port: 7402}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: north
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: crosscut
      app.kubernetes.io/instance: north
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: north
spec:
  podSelector: &voters
    matchLabels:
      app.kubernetes.io/name: crosscut
      app.kubernetes.io/instance: north
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: https}]
      from: [{podSelector: {}}] # EDIT: the site's clients
    - ports: [{port: https}, {port: site}, {port: gateway}]
      from: [{podSelector: *voters}]
    - ports: [{port: gateway}]
      from: [{ipBlock: {cidr: 192.0.2.0/24}}] # EDIT: the other sites' voters
