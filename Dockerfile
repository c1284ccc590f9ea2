# docker build --tag stripewell .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --package stripewell

FROM debian:bookworm-slim
# Backups to S3 need the public authorities.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -rf /var/lib/apt/lists/* \
    && useradd --system --uid 999 --user-group stripewell
COPY --from=build /source/target/release/stripewell /usr/local/bin/
USER 999:999
ENTRYPOINT ["stripewell"]
