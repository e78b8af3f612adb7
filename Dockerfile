# The image of a node, and of the operator's commands. See docs/containers.md.
FROM rust:1.95-bookworm AS build
WORKDIR /source
# By name, since a checkout may also hold a cluster's keys.
COPY Cargo.toml Cargo.lock ./
COPY .cargo .cargo
COPY contracts/bytecode contracts/bytecode
COPY crates crates
COPY tests/clients/alloy tests/clients/alloy
RUN cargo build --release --locked --package forewarn

FROM debian:bookworm-slim
# For archives in S3.
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /source/target/release/forewarn /usr/local/bin/
COPY packaging/receive-folder /usr/local/bin/
RUN install -d -o 10001 -g 10001 -m 700 /var/lib/forewarn /var/cache/forewarn /run/forewarn
# A number, so that Kubernetes can tell that it is not root.
USER 10001:10001
# Copies of `remembered`, which show that the node's volume has gone back. Keep both off that volume.
ENV CACHE_DIRECTORY=/var/cache/forewarn
ENV RUNTIME_DIRECTORY=/run/forewarn
EXPOSE 8545 8578 8611
ENTRYPOINT ["forewarn"]
CMD ["node", "--dir", "/var/lib/forewarn/node"]
