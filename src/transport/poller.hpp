// Readiness of sockets and of one timer, for a thread that handles it and another that may sleep on it.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <mutex>
#include <span>
#include <vector>

#include "base/descriptor.hpp"
#include "spikemux/types.hpp"

namespace spikemux {

/// Says what became ready. It may be out of date, so handlers must bear a false alarm.
struct Token {
  enum class Kind : std::uint32_t { alarm, timer, listener, attempt, link, datagrams };
  Kind kind;
  std::uint32_t id;
};

class Poller {
 public:
  Poller();

  /// Gives the handling thread what the sleeping one found since the last call; failing that, and with
  /// `look`, what is ready now. Taking over the sleeper's findings saves a system call for each wake-up.
  std::span<const Token> take_ready(bool look);
  /// A timer token follows no later than `time`.
  void remind_at(TimePoint time);
  /// To be called on a timer token. All reminders must then be made again.
  void clear_reminders();

  /// For the sleeping thread. Whether something became ready within `limit`, or the alarm was sounded.
  bool sleep(Duration limit);
  /// For any thread.
  void sound_alarm();

 private:
  friend class PolledSocket;
  void control(int operation, int fd, Token token, std::uint32_t events);
  void collect(int limit_ms, std::vector<Token>& tokens);

  Descriptor epoll_;
  Descriptor alarm_;
  Descriptor timer_;
  TimePoint reminder_ = TimePoint::max();
  std::vector<Token> taken_;
  std::vector<Token> sleepers_own_;
  std::mutex found_mutex_;
  std::vector<Token> found_;
  std::atomic<bool> has_found_ = false;
};

/// A socket that a Poller watches for input, for as long as it is open.
class PolledSocket {
 public:
  PolledSocket(Poller& poller, Descriptor socket, Token token);
  PolledSocket(PolledSocket&&) = default;
  ~PolledSocket();

  int get() const { return socket_.get(); }
  void rename(Token token);
  void watch_for_room(bool watch);

 private:
  Poller& poller_;
  Descriptor socket_;
  Token token_;
  std::uint32_t events_ = EPOLLIN;
};

}  // namespace spikemux
