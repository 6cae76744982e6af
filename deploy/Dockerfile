# From the repository's root: docker build -f deploy/Dockerfile -t roost .

FROM rust:1.95-bookworm AS build
WORKDIR /src
COPY . .
RUN CARGO_PROFILE_RELEASE_STRIP=debuginfo cargo build --locked --release -p roost

FROM debian:bookworm-slim
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && install -d -o 65532 -g 65532 /var/cache/roost
COPY --from=build /src/target/release/roost /usr/local/bin/roost
USER 65532:65532
ENV ROOST_LISTEN=0.0.0.0:8080 \
    ROOST_PEER_LISTEN=0.0.0.0:7070 \
    ROOST_DATA=/var/cache/roost \
    ROOST_LOG_FORMAT=json
EXPOSE 8080 7070
# No shell in between, so that SIGTERM reaches the node and it drains.
ENTRYPOINT ["roost"]
CMD ["serve"]
