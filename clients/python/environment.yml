# What the checks and tests need. The client itself needs only cryptography.
channels: [conda-forge]
dependencies:
  - cryptography
  - fastapi
  - flask
  - gunicorn=25
  - httpx
  - mypy=1.20
  - opentelemetry-sdk
  - pip
  - psycopg
  - pytest
  - requests>=2.34
  - ruff=0.16
  - setuptools
  - uvicorn
