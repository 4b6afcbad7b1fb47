#include "transport/poller.hpp"

#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <algorithm>
#include <array>
#include <bit>

namespace spikemux {

Poller::Poller()
    : epoll_(require(epoll_create1(EPOLL_CLOEXEC), "watch sockets")),
      alarm_(require(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "make an event")),
      timer_(require(timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC), "make a timer")) {
  control(EPOLL_CTL_ADD, alarm_.get(), {Token::Kind::alarm, 0}, EPOLLIN);
  control(EPOLL_CTL_ADD, timer_.get(), {Token::Kind::timer, 0}, EPOLLIN);
}

void Poller::control(int operation, int fd, Token token, std::uint32_t events) {
  epoll_event event{events, {.u64 = std::bit_cast<std::uint64_t>(token)}};
  require(epoll_ctl(epoll_.get(), operation, fd, &event), "watch a socket");
}

void Poller::collect(int limit_ms, std::vector<Token>& tokens) {
  std::array<epoll_event, 256> events;
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), limit_ms);
  for (int i = 0; i < count; ++i) tokens.push_back(std::bit_cast<Token>(std::uint64_t{events[i].data.u64}));
}

std::span<const Token> Poller::take_ready(bool look) {
  taken_.clear();
  if (has_found_.load(std::memory_order_relaxed)) {
    const std::lock_guard lock(found_mutex_);
    taken_.swap(found_);
    has_found_.store(false, std::memory_order_relaxed);
  } else if (look) {
    collect(0, taken_);
  }
  return taken_;
}

void Poller::remind_at(TimePoint time) {
  if (time >= reminder_) return;
  reminder_ = time;
  const auto ns = std::max(time - std::chrono::steady_clock::now(), Duration(1)).count();
  const itimerspec setting{{}, {ns / 1'000'000'000, ns % 1'000'000'000}};
  require(timerfd_settime(timer_.get(), 0, &setting, nullptr), "set a timer");
}

void Poller::clear_reminders() {
  reminder_ = TimePoint::max();
  const itimerspec never{};
  require(timerfd_settime(timer_.get(), 0, &never, nullptr), "stop a timer");
}

bool Poller::sleep(Duration limit) {
  const Duration bounded = std::clamp<Duration>(limit, Duration::zero(), std::chrono::hours(1));
  sleepers_own_.clear();
  collect(static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(bounded).count()), sleepers_own_);
  const bool alarmed = std::erase_if(sleepers_own_, [](Token t) { return t.kind == Token::Kind::alarm; }) > 0;
  if (eventfd_t count = 0; alarmed) eventfd_read(alarm_.get(), &count);
  if (sleepers_own_.empty()) return alarmed;
  const std::lock_guard lock(found_mutex_);
  found_.swap(sleepers_own_);  // earlier findings that still hold are among these
  has_found_.store(true, std::memory_order_relaxed);
  return true;
}

void Poller::sound_alarm() { eventfd_write(alarm_.get(), 1); }

PolledSocket::PolledSocket(Poller& poller, Descriptor socket, Token token)
    : poller_(poller), socket_(std::move(socket)), token_(token) {
  poller_.control(EPOLL_CTL_ADD, get(), token_, events_);
}

PolledSocket::~PolledSocket() {
  // Closing is not enough while another process holds a copy of the descriptor.
  if (socket_) epoll_ctl(poller_.epoll_.get(), EPOLL_CTL_DEL, get(), nullptr);
}

void PolledSocket::rename(Token token) {
  token_ = token;
  poller_.control(EPOLL_CTL_MOD, get(), token_, events_);
}

void PolledSocket::watch_for_room(bool watch) {
  const std::uint32_t events = watch ? EPOLLIN | EPOLLOUT : EPOLLIN;
  if (std::exchange(events_, events) != events) poller_.control(EPOLL_CTL_MOD, get(), token_, events_);
}

}  // namespace spikemux
