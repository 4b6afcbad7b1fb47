// What every transport must do on a faultless network. Each scenario runs on all ranks, at least two.
#pragma once

#include <gtest/gtest.h>

#include <array>
#include <atomic>
#include <mutex>
#include <thread>

#include "transport/mailbox.hpp"

namespace spikemux::test {

inline std::vector<Rank> others(const Transport& transport) {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < transport.machines().processes(); ++rank) {
    if (rank != transport.rank()) ranks.push_back(rank);
  }
  return ranks;
}

inline void drain(Transport& transport, Mailbox& mailbox) {
  for (const Rank peer : others(transport)) {
    EXPECT_TRUE(mailbox.serve(transport, [&] { return transport.backlog(peer) == 0; }));
  }
}

/// All send before anyone polls, so all dial at once.
inline void every_size_arrives_whole(Transport& transport) {
  const std::array<std::size_t, 11> sizes{0, 1, 55, 56, 57, 4096, 0, 70'001, max_message_bytes, 3, 300'000};
  const auto message = [&](Rank from, Rank to, std::size_t i) {
    return pattern(sizes[i], mix(from) + mix(to + i));
  };
  for (const Rank peer : others(transport)) {
    for (std::size_t i = 0; i < sizes.size(); ++i) send(transport, peer, message(transport.rank(), peer, i));
  }
  Mailbox mailbox;
  for (const Rank peer : others(transport)) {
    ASSERT_TRUE(mailbox.await(transport, peer, sizes.size()));
    for (std::size_t i = 0; i < sizes.size(); ++i) {
      EXPECT_TRUE(mailbox.messages[peer][i] == message(peer, transport.rank(), i)) << "size " << sizes[i];
    }
    EXPECT_EQ(mailbox.links[peer], 1);
  }
  EXPECT_EQ(mailbox.messages_without_link, 0);
  drain(transport, mailbox);
}

inline void parts_are_concatenated(Transport& transport) {
  const Bytes whole = pattern(40 * 39 / 2, 5);
  std::vector<ByteView> parts;
  for (std::size_t size = 0, at = 0; size < 40; at += size++)
    parts.push_back(ByteView(whole).subspan(at, size));
  Mailbox mailbox;
  for (std::size_t round = 1; round <= 2; ++round) {  // before and after the link is up
    for (const Rank peer : others(transport)) transport.send(peer, parts);
    for (const Rank peer : others(transport)) {
      ASSERT_TRUE(mailbox.await(transport, peer, round));
      EXPECT_EQ(mailbox.messages[peer][round - 1], whole);
    }
  }
  drain(transport, mailbox);
}

inline void rounds_keep_step(Transport& transport) {
  constexpr std::size_t rounds = 500;
  const auto message = [](Rank from, std::size_t round) { return pattern(mix(round) % 3000, from + round); };
  Mailbox mailbox;
  for (std::size_t round = 0; round < rounds; ++round) {
    for (const Rank peer : others(transport)) send(transport, peer, message(transport.rank(), round));
    for (const Rank peer : others(transport)) {
      ASSERT_TRUE(mailbox.await(transport, peer, round + 1, round % 4 == 0));
      ASSERT_EQ(mailbox.messages[peer][round], message(peer, round));
    }
  }
  drain(transport, mailbox);
}

inline void a_receiver_may_send(Transport& transport) {
  struct Echo : Mailbox {
    explicit Echo(Transport& its) : transport(its) {}
    void on_message(Rank from, ByteView message) override {
      if (message.size() > 1) send(transport, from, message.subspan(1));
      Mailbox::on_message(from, message);
    }
    Transport& transport;
  } echo(transport);
  const Bytes first = pattern(200, 1);
  for (const Rank peer : others(transport)) send(transport, peer, first);
  for (const Rank peer : others(transport)) {
    ASSERT_TRUE(echo.await(transport, peer, first.size()));
    EXPECT_EQ(echo.messages[peer].back(), Bytes{first.back()});
  }
  drain(transport, echo);
}

/// One thread waits and polls, as a background task would, while another sends and polls too.
inline void a_thread_may_wait_beside_another(Transport& transport) {
  constexpr std::size_t count = 300;
  std::mutex mutex;
  Mailbox mailbox;
  const auto is_done = [&] {
    const std::vector<Rank> peers = others(transport);
    return std::all_of(peers.begin(), peers.end(), [&](Rank peer) {
      return mailbox.messages[peer].size() == count && transport.backlog(peer) == 0;
    });
  };
  const TimePoint deadline = Clock::now() + patience;
  std::jthread sender([&] {
    for (std::size_t i = 0; i < count; ++i) {
      const std::lock_guard lock(mutex);
      for (const Rank peer : others(transport))
        send(transport, peer, pattern(i % 50 == 49 ? 500'000 : 20, i));
      transport.poll(mailbox);
      if (is_done()) transport.wake();
    }
  });
  std::unique_lock lock(mutex);
  for (transport.poll(mailbox); !is_done() && Clock::now() < deadline; transport.poll(mailbox)) {
    lock.unlock();
    transport.wait(deadline - Clock::now(), false);
    lock.lock();
  }
  lock.unlock();
  sender.join();
  EXPECT_LT(Clock::now(), deadline);
  drain(transport, mailbox);
}

inline void wake_ends_a_wait(Transport& transport) {
  const TimePoint deadline = Clock::now() + patience;
  transport.wake();
  transport.wait(patience, false);
  for (const bool spin : {false, true}) {
    const std::jthread waker([&] {
      std::this_thread::sleep_for(10ms);
      transport.wake();
    });
    transport.wait(patience, spin);
  }
  EXPECT_LT(Clock::now(), deadline);
}

inline void an_idle_wait_lasts(Transport& transport) {
  Mailbox mailbox;
  int waits = 0;
  EXPECT_FALSE(mailbox.serve(
      transport, [&] { return ++waits > 20; }, 100ms));
  EXPECT_TRUE(mailbox.links.empty());
}

inline void misuse_is_refused(Transport& transport) {
  EXPECT_THROW(send(transport, transport.rank(), {}), UsageError);
  EXPECT_THROW(send(transport, transport.machines().processes(), {}), UsageError);
  EXPECT_THROW(send(transport, others(transport)[0], Bytes(max_message_bytes + 1)), UsageError);
}

struct Scenario {
  const char* name;
  void (*run)(Transport&);
};

inline void PrintTo(const Scenario& scenario, std::ostream* out) { *out << scenario.name; }

inline constexpr std::array scenarios{
    Scenario{"EverySizeArrivesWhole", every_size_arrives_whole},
    Scenario{"PartsAreConcatenated", parts_are_concatenated},
    Scenario{"RoundsKeepStep", rounds_keep_step},
    Scenario{"AReceiverMaySend", a_receiver_may_send},
    Scenario{"AThreadMayWaitBesideAnother", a_thread_may_wait_beside_another},
    Scenario{"WakeEndsAWait", wake_ends_a_wait},
    Scenario{"AnIdleWaitLasts", an_idle_wait_lasts},
    Scenario{"MisuseIsRefused", misuse_is_refused},
};

}  // namespace spikemux::test
