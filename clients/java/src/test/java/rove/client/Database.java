package rove.client;

import java.net.URI;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import javax.sql.DataSource;
import org.postgresql.ds.PGSimpleDataSource;

/** The PostgreSQL server that a Go test has started. */
final class Database {
  private Database() {}

  static DataSource at(String url) {
    URI parts = URI.create(url);
    PGSimpleDataSource source = new PGSimpleDataSource();
    source.setUrl("jdbc:postgresql://" + parts.getHost() + ":" + parts.getPort() + parts.getPath() + "?" + parts.getQuery());
    source.setUser(parts.getUserInfo());
    return source;
  }

  static void execute(Connection db, String sql) throws SQLException {
    try (Statement statement = db.createStatement()) {
      statement.execute(sql);
    }
  }
}
