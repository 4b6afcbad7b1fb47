// A machine's name may have several addresses, of which only some lead to it.
#include <arpa/inet.h>
#include <dlfcn.h>
#include <gmock/gmock.h>
#include <netdb.h>

#include <atomic>
#include <csignal>

#include "transport/pair.hpp"
#include "transport/resolver.hpp"

namespace spikemux::test {
namespace {

constexpr const char* name = "two-addresses.test";
constexpr const char* moving_name = "moving.test";
std::atomic<const char*> moving_address = nullptr;
std::atomic<int> lookups = 0;
std::atomic<bool> lookup_takes_signals = false;

TEST(Names, EveryAddressIsTriedForDatagramsAndLinks) {
  Pair pair(2);
  pair.start(1);
  pair.start(0, [](TcpOptions& options) { options.endpoints[1].host = name; });
  ASSERT_TRUE(pair.serve([&] {
    pair.ends[0]->send_datagram(1, pattern(10, 0));
    return !pair.boxes[1].messages[0].empty();
  }));
  EXPECT_EQ(pair.links(1), 0);
  EXPECT_TRUE(pair.passes(0));
}

TEST(Names, ASuccessorThatGetsTheNameIsAdmittedWhileTheOldProcessAnswers) {
  const auto by_name = [](TcpOptions& options) {
    options.endpoints[1].host = moving_name;
    options.calls_back = TcpOptions::CallsBack::all;
  };
  moving_address = "127.0.0.1";
  Pair pair(2);
  pair.start(0, by_name);
  pair.start(1, [&](TcpOptions& options) {
    by_name(options);
    options.listener = pair.loopback.port(1).duplicate();  // or it would listen on every address
  });
  ASSERT_TRUE(pair.passes(0));

  moving_address = "127.0.0.3";
  TcpOptions options = pair.loopback.options(1);
  by_name(options);
  sockaddr_in address = loopback_address(pair.loopback.port(1).number());
  address.sin_addr.s_addr = inet_addr(moving_address);
  options.listener = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  ASSERT_EQ(bind(options.listener, reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  const auto successor = make_tcp_transport(options);
  Mailbox its_box;
  send(*successor, 0, pattern(10, 0));
  EXPECT_TRUE(pair.serve([&] {
    successor->poll(its_box);
    return its_box.links[0] > 0;
  }));
}

TEST(Names, AreLookedUpAgainForDatagramsOnceTheyAreOld) {
  const int before = lookups;
  {
    Resolver resolver;
    const TimePoint began = Clock::now();
    while (resolver.find_all({name, 1}, began).empty()) std::this_thread::yield();
    EXPECT_EQ(resolver.find_all({name, 1}, began + 5s).size(), 2);
    EXPECT_EQ(lookups, before + 1);
    resolver.find_all({name, 1}, began + 1min);
  }
  for (const TimePoint end = Clock::now() + patience; lookups == before + 1 && Clock::now() < end;)
    std::this_thread::yield();
  EXPECT_EQ(lookups, before + 2);
}

TEST(Names, ALookUpLeavesSignalsToTheProgram) {
  Resolver resolver;
  while (resolver.find_all({name, 1}, Clock::now()).empty()) std::this_thread::yield();
  EXPECT_FALSE(lookup_takes_signals);
}

TEST(Names, LoopbackIsKnownInEverySpelling) {
  for (const char* host :
       {"localhost", "127.0.0.1", "127.1", "2130706433", "0x7f.0.0.9", "::1", "0:0:0:0:0:0:0:1",
        "::ffff:127.0.0.1", "LOCALHOST", "localhost.", "ip6-localhost", "::1%lo"})
    EXPECT_TRUE((Endpoint{host}.is_loopback())) << host;
  for (const char* host : {"128.0.0.1", "0.0.0.0", "::", "::2", "::ffff:10.0.0.127", "127.example.test"})
    EXPECT_FALSE((Endpoint{host}.is_loopback())) << host;
}

}  // namespace
}  // namespace spikemux::test

/// Stands in for the system's resolver. Of the name's two addresses, the test listens only on the second.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* req, addrinfo** pai) {
  auto* ask_system = reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"));
  if (std::string_view(name) == spikemux::test::moving_name && (req->ai_flags & AI_NUMERICHOST) == 0)
    return ask_system(spikemux::test::moving_address, service, req, pai);
  if (std::string_view(name) != spikemux::test::name || (req->ai_flags & AI_NUMERICHOST) != 0) {
    return ask_system(name, service, req, pai);
  }
  sigset_t blocked;
  pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
  spikemux::test::lookup_takes_signals = sigismember(&blocked, SIGCHLD) == 0;
  ++spikemux::test::lookups;
  const int error = ask_system("127.0.0.2", service, req, pai);
  return error != 0 ? error : ask_system("127.0.0.1", service, req, &(*pai)->ai_next);
}
