package shop;

import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpSession;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * A web shop whose sessions Spring Session keeps, and browsers that visit it. For a line `NAME ITEM`,
 * that browser fills its cart and then logs in. For a line `NAME`, it looks into its cart.
 */
@SpringBootApplication
@RestController
public class WithSpringSession {
  @GetMapping("/add")
  String add(HttpSession session, @RequestParam("item") String item) {
    session.setAttribute("cart", item);
    return "OK";
  }

  /** Spring Security changes the id in the same way, against session fixation. */
  @GetMapping("/login")
  String login(HttpServletRequest request) {
    request.changeSessionId();
    return "OK";
  }

  @GetMapping("/cart")
  String cart(HttpSession session) {
    return String.valueOf(session.getAttribute("cart"));
  }

  public static void main(String[] addresses) throws InterruptedException {
    var nodes = "--spring.data.redis.cluster.nodes=" + String.join(",", addresses);
    var shop =
        SpringApplication.run(
            WithSpringSession.class, nodes, "--server.address=127.0.0.1", "--server.port=0");
    var site = "http://127.0.0.1:" + shop.getEnvironment().getProperty("local.server.port");

    // A cold JVM on a busy machine may not make its first connections within their timeout.
    while (!new Browser(site).canLogIn()) {
      Thread.sleep(100);
    }

    Map<String, Browser> browsers = new HashMap<>();
    for (var lines = new Scanner(System.in); lines.hasNextLine(); ) {
      var words = lines.nextLine().split(" ");
      var browser = browsers.computeIfAbsent(words[0], name -> new Browser(site));
      try {
        System.out.println(words.length > 1 ? browser.addAndLogIn(words[1]) : browser.get("/cart"));
      } catch (IOException error) {
        System.out.println("ERROR " + error);
      }
    }
    shop.close();
  }
}

class Browser {
  private static final HttpClient HTTP = HttpClient.newHttpClient();
  private final String site;
  private String cookie = "none=none";

  Browser(String site) {
    this.site = site;
  }

  boolean canLogIn() throws InterruptedException {
    try {
      return addAndLogIn("nothing").equals("OK");
    } catch (IOException error) {
      return false;
    }
  }

  String addAndLogIn(String item) throws IOException, InterruptedException {
    get("/add?item=" + item);
    var before = cookie;
    var reply = get("/login");
    return cookie.equals(before) ? "the session's id has not changed" : reply;
  }

  String get(String path) throws IOException, InterruptedException {
    var request = HttpRequest.newBuilder(URI.create(site + path)).header("Cookie", cookie).build();
    var response = HTTP.send(request, HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 200) {
      throw new IOException("HTTP " + response.statusCode() + " for " + path);
    }
    response.headers().firstValue("Set-Cookie").ifPresent(set -> cookie = set.split(";")[0]);
    return response.body();
  }
}
