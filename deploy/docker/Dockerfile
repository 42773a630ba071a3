# Build it in an unpacked distribution archive: docker build -f deploy/docker/Dockerfile -t leasehold .
FROM eclipse-temurin:25-jdk

COPY bin /opt/leasehold/bin
COPY lib /opt/leasehold/lib
ENV PATH=/opt/leasehold/bin:$PATH

RUN /opt/leasehold/bin/create-startup-cache \
  && chmod a+r /opt/leasehold/lib/startup.aot \
  && (/opt/leasehold/bin/train-nodes || true) \
  && useradd --uid 61000 --no-create-home leasehold \
  && install -d -o leasehold -m 0700 /var/lib/leasehold /run/leasehold

USER 61000
ENTRYPOINT ["/opt/leasehold/bin/leasehold"]
