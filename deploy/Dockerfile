# From the repository's root: docker build -f deploy/Dockerfile -t roost .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN CARGO_PROFILE_RELEASE_STRIP=debuginfo cargo build --locked --release -p roost \
    && cp target/release/roost /roost

FROM debian:bookworm-slim AS system
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/*

# scripts/release builds this stage alone, with its own `system` and `build`. So keep every setting
# of the image here, and add no RUN.
FROM system
COPY --from=build /roost /usr/local/bin/roost
# /srv is empty, so this makes an empty folder that the node's user owns.
COPY --from=system --chown=65532:65532 /srv /var/cache/roost
USER 65532:65532
ENV PATH=/usr/local/sbin:/usr/local/bin:/usr/sbin:/usr/bin:/sbin:/bin \
    ROOST_LISTEN=0.0.0.0:8080 \
    ROOST_PEER_LISTEN=0.0.0.0:7070 \
    ROOST_DATA=/var/cache/roost \
    ROOST_LOG_FORMAT=json
EXPOSE 8080 7070
# No shell in between, so that SIGTERM reaches the node and it drains.
ENTRYPOINT ["roost"]
CMD ["serve"]
