# One node, on its own host; docs/guides/install.md says how to use it.
name: logitx
services:
  node:
    image: logitx
    build: {context: .., dockerfile: deploy/Dockerfile}
    restart: unless-stopped
    # The ports are then those of the node's file, and callers keep their own addresses.
    network_mode: host
    volumes:
      # The directory, not the file, so that renewed certificates are seen.
      - /etc/logitx:/etc/logitx
      - data:/var/lib/logitx
      # The rollback marker must outlive the container, or every crash looks like a power cut.
      # A second device is better still: give init --marker-dir, and mount that directory here.
      - /dev/shm:/dev/shm
    read_only: true
    cap_drop: [ALL]
    # These two let the node listen on port 443.
    cap_add: [NET_BIND_SERVICE]
    entrypoint: [/usr/local/libexec/logitx]
    command: [serve]
    security_opt: ["no-new-privileges:true"]
    ulimits: {nofile: 131072, core: 0}
volumes:
  data:
