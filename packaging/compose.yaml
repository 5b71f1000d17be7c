# A NAS as a device: see docs/guides/nas.md.
services:
  hometree:
    image: hometree
    pull_policy: never
    restart: unless-stopped
    # The owner of ./state, who can read the shares.
    user: "1000:1000"
    # Discovery, and the addresses in invitations and pairing links, need the host's interfaces.
    network_mode: host
    stop_grace_period: 15s
    volumes:
      - ./state:/state
      - sessions:/sessions
      - /srv/photos:/shares/photos

volumes:
  sessions:
