CREATE TABLE shipments (
    id      text PRIMARY KEY,
    held    boolean NOT NULL,
    shipped boolean NOT NULL DEFAULT false
);
