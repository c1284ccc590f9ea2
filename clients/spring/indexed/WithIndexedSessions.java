import java.time.Duration;
import java.util.HashSet;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.boot.autoconfigure.data.redis.RedisAutoConfiguration;
import org.springframework.core.io.support.ResourcePropertySource;
import org.springframework.session.FindByIndexNameSessionRepository;
import org.springframework.session.Session;
import org.springframework.session.data.redis.config.annotation.web.http.RedisIndexedHttpSessionConfiguration;
import org.springframework.session.events.AbstractSessionEvent;

/**
 * Spring Session's indexed repository, which needs `stripewell set key-events cluster`.
 *
 * <p>For each line some players log in. Half of them log out, and the others' sessions expire. The
 * answer is OK once the application has heard of all that and the index is empty again, or else ERROR.
 */
public class WithIndexedSessions {
  private static final int PLAYERS = 24;
  private static final Duration PATIENCE = Duration.ofSeconds(6);
  private static final Set<String> HEARD = ConcurrentHashMap.newKeySet();

  private static <S extends Session> String playRound(
      FindByIndexNameSessionRepository<S> sessions, String player) throws InterruptedException {
    var expected = new HashSet<String>();
    for (int index = 0; index < PLAYERS; index++) {
      var session = sessions.createSession();
      session.setAttribute(FindByIndexNameSessionRepository.PRINCIPAL_NAME_INDEX_NAME, player);
      session.setMaxInactiveInterval(Duration.ofSeconds(index % 2 == 0 ? 1 : 600));
      sessions.save(session);
      expected.add("SessionCreatedEvent " + session.getId());
      if (index % 2 == 0) {
        expected.add("SessionExpiredEvent " + session.getId());
      } else if (sessions.findByPrincipalName(player).containsKey(session.getId())) {
        sessions.deleteById(session.getId());
        expected.add("SessionDeletedEvent " + session.getId());
      } else {
        return "WRONG a session is not in its player's index";
      }
    }
    long deadline = System.nanoTime() + PATIENCE.toNanos();
    while (!HEARD.containsAll(expected) && System.nanoTime() < deadline) {
      Thread.sleep(10);
    }
    expected.removeAll(HEARD);
    if (!expected.isEmpty()) {
      return "ERROR " + expected.size() + " events have not come, such as " + expected.iterator().next();
    }
    return sessions.findByPrincipalName(player).isEmpty() ? "OK" : "WRONG the index keeps a session";
  }

  public static void main(String[] addresses) throws Exception {
    System.setProperty("spring.data.redis.cluster.nodes", String.join(",", addresses));
    var context = new AnnotationConfigApplicationContext();
    var settings = new ResourcePropertySource("classpath:application.properties");
    context.getEnvironment().getPropertySources().addLast(settings);
    context.register(RedisAutoConfiguration.class, RedisIndexedHttpSessionConfiguration.class);
    context.addApplicationListener(
        event -> {
          if (event instanceof AbstractSessionEvent about) {
            HEARD.add(about.getClass().getSimpleName() + " " + about.getSessionId());
          }
        });
    context.refresh();
    FindByIndexNameSessionRepository<?> sessions =
        context.getBean(FindByIndexNameSessionRepository.class);
    int round = 0;
    for (var lines = new Scanner(System.in); lines.hasNextLine(); lines.nextLine()) {
      try {
        System.out.println(playRound(sessions, "player" + round++));
      } catch (RuntimeException error) {
        System.out.println("ERROR " + error.toString().replace('\n', ' '));
      }
    }
    System.exit(0);
  }
}
