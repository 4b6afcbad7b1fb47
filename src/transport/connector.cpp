// When to dial, whom to accept, and when to give an attempt up.
#include "transport/connector.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace spikemux {
namespace {

using namespace std::chrono_literals;

constexpr Duration first_backoff = 2ms;
constexpr Duration max_backoff = 250ms;
constexpr Duration unanswered_retry = 500ms;
constexpr Duration quickest_retry = 50ms;
/// So that a machine which is cut off from hundreds does not dial faster for that.
constexpr Duration time_for_a_dial = 2ms;
constexpr Duration attempt_limit = 20s;
constexpr unsigned max_local_failures = 3;
constexpr std::size_t spare_incoming = 64;  // beyond one for each rank

bool is_out_of_descriptors() { return errno == EMFILE || errno == ENFILE; }

[[noreturn]] void fail_for_descriptors() {
  throw Fault("cannot open another connection: " + errno_text() + "; raise the limit with ulimit -n");
}

}  // namespace

Connector::Connector(const TcpOptions& options, Descriptor given_listener, const Descriptor& sleep_flag,
                     Poller& poller, LinkOwner& owner)
    : options_(options), sleep_flag_(sleep_flag), poller_(poller), owner_(owner), credentials_(options) {
  // For each peer a link, two attempts of ours and one of its own; the attempts that overlap; and the rest of
  // the program's files.
  allow_descriptors(4 * std::size_t{options.machines.processes()} + unanswered_retry / time_for_a_dial + 512);
  if (given_listener) take_over_listener(given_listener.get());
  Descriptor tcp = given_listener ? std::move(given_listener) : listen_at(options.endpoints[options.rank]);
  listeners_.emplace_back(poller, std::move(tcp), Token{Token::Kind::listener, 0});
  if (Descriptor local = sleep_flag ? listen_at(local_address(options.rank)) : Descriptor()) {
    listeners_.emplace_back(poller, std::move(local), Token{Token::Kind::listener, 1});
  }
}

Address Connector::local_address(Rank rank) const {
  const Endpoint& endpoint = options_.endpoints[rank];
  const Digest name = checksum(text_bytes(endpoint.host), options_.run + mix(options_.generation));
  return Address::abstract(fmt::format("spikemux-{:016x}-{}-{}", name, endpoint.port, rank));
}

void Connector::want(Rank peer, Duration delay) {
  const TimePoint now = std::chrono::steady_clock::now();
  const auto [entry, is_new] = dialling_.try_emplace(peer, Dialling{now + delay, first_backoff});
  if (!is_new) return;
  if (delay == Duration::zero()) dial(peer, entry->second, now);
  poller_.remind_at(entry->second.next);
}

void Connector::give_up(Rank peer) {
  dialling_.erase(peer);
  std::erase_if(attempts_, [&](const auto& entry) {
    return entry.second.dialled == peer && entry.second.stage <= Stage::hello;
  });
}

void Connector::handle(Token token, TimePoint now) {
  if (token.kind == Token::Kind::listener) return accept_all(token.id, now);
  const auto entry = attempts_.find(token.id);
  if (entry != attempts_.end() && !advance(entry->second, now)) end(token.id, now);
}

void Connector::on_timer(TimePoint now) {
  while (!attempts_.empty() && attempts_.begin()->second.started + attempt_limit <= now) {
    end(attempts_.begin()->first, now);
  }
  std::erase_if(dialling_, [&](const auto& entry) { return !owner_.needs_link(entry.first, now); });
  for (auto& [peer, dialling] : dialling_) {
    if (next_dial(peer, dialling) <= now) dial(peer, dialling, now);
    poller_.remind_at(next_dial(peer, dialling));
  }
  if (!attempts_.empty()) poller_.remind_at(attempts_.begin()->second.started + attempt_limit);
}

// A cut link that comes back only between two dials would go unnoticed, and its two cuts count as one.
TimePoint Connector::next_dial(Rank peer, const Dialling& dialling) const {
  const auto last = attempts_.find(dialling.renewed_attempts.empty() ? dialling.first_attempt
                                                                     : dialling.renewed_attempts.back());
  if (last == attempts_.end() || last->second.is_local || last->second.stage != Stage::connecting)
    return dialling.next;
  const std::optional<Duration> round_trip = owner_.round_trip(peer);
  if (!round_trip) return dialling.next;
  const Duration patience =
      std::max<Duration>({quickest_retry, 4 * *round_trip, time_for_a_dial * std::ssize(dialling_)});
  return std::min(dialling.next, dialling.last + patience);
}

bool Connector::was_refused_by(Rank peer) const {
  const auto entry = dialling_.find(peer);
  return entry != dialling_.end() && entry->second.was_refused;
}

void Connector::accept_all(std::uint32_t listener, TimePoint now) {
  const auto end_oldest_incoming = [&] {
    const auto is_incoming = [](const auto& entry) { return !entry.second.dialled; };
    end(std::find_if(attempts_.begin(), attempts_.end(), is_incoming)->first, now);
  };
  // Accepts fewer at once than may be open, so that a flood cannot push a peer out before its hello has been
  // read.
  for (std::size_t accepted = 0; accepted < spare_incoming / 4; ++accepted) {
    if (Descriptor socket = accept_from(listeners_[listener].get())) {
      if (incoming_ == options_.machines.processes() + spare_incoming) end_oldest_incoming();
      begin(std::move(socket), listener == 1, std::nullopt, now);
    } else if (!is_out_of_descriptors()) {
      return;
    } else {
      incoming_ > 0 ? end_oldest_incoming() : fail_for_descriptors();
    }
  }
}

Connector::AttemptId Connector::begin(Descriptor socket, bool is_local, std::optional<Rank> dialled,
                                      TimePoint now) {
  if (!is_local) send_without_delay(socket.get());
  const AttemptId id = ++last_id_;
  PolledSocket polled(poller_, std::move(socket), {Token::Kind::attempt, id});
  polled.watch_for_room(dialled.has_value());  // which is how a connection shows
  const Stage stage = dialled ? Stage::connecting : Stage::hello;
  const Side side = dialled ? Side::dialler : Side::acceptor;
  attempts_.emplace(id, Attempt{std::move(polled), is_local, dialled, now, stage, {side}});
  if (!dialled) ++incoming_;
  poller_.remind_at(now + attempt_limit);
  return id;
}

void Connector::end(AttemptId id, TimePoint now) {
  const auto node = attempts_.extract(id);
  const Attempt& attempt = node.mapped();
  if (!attempt.dialled) {
    --incoming_;
    return;
  }
  const auto entry = dialling_.find(*attempt.dialled);
  if (entry == dialling_.end()) return;
  Dialling& dialling = entry->second;
  std::vector<AttemptId>& renewed = dialling.renewed_attempts;
  if (dialling.first_attempt == id) dialling.first_attempt = renewed.empty() ? 0 : renewed.back();
  std::erase_if(renewed, [&](AttemptId each) { return each == id || each == dialling.first_attempt; });
  // A peer that is only slow to answer is no reason to do without shared memory.
  if (attempt.is_local && now < attempt.started + attempt_limit) ++dialling.local_failures;
  back_off(dialling, now);
}

void Connector::drop_unanswered(Dialling& dialling) {
  std::erase_if(dialling.renewed_attempts, [&](AttemptId id) {
    return attempts_.at(id).stage == Stage::connecting && attempts_.erase(id) > 0;
  });
}

void Connector::back_off(Dialling& dialling, TimePoint now) {
  dialling.next = now + dialling.backoff;
  dialling.backoff = std::min(2 * dialling.backoff, max_backoff);
  poller_.remind_at(dialling.next);
}

void Connector::dial(Rank peer, Dialling& dialling, TimePoint now) {
  std::vector<AttemptId>& renewed = dialling.renewed_attempts;
  while (!renewed.empty() && attempts_.at(renewed.front()).started + unanswered_retry <= now)
    end(renewed.front(), now);
  dialling.last = now;
  dialling.next = now + unanswered_retry;
  if (dialling.first_attempt != 0 && attempts_.at(dialling.first_attempt).is_local)
    return;  // a local connection cannot be cut

  Descriptor socket = dial_locally(peer, dialling);
  const bool is_local = static_cast<bool>(socket);
  if (!is_local) {
    const std::optional<Address> address = resolver_.find(options_.endpoints[peer], dialling.tcp_dials, now);
    if (!address) return back_off(dialling, now);
    ++dialling.tcp_dials;
    socket = start_connecting(*address);
    if (!socket && errno == ECONNREFUSED) dialling.was_refused = true;
    if (!socket && is_out_of_descriptors() && incoming_ == 0) fail_for_descriptors();
    if (!socket) return back_off(dialling, now);
  }
  (dialling.first_attempt == 0 ? dialling.first_attempt : renewed.emplace_back()) =
      begin(std::move(socket), is_local, peer, now);
}

Descriptor Connector::dial_locally(Rank peer, const Dialling& dialling) const {
  const bool is_near = options_.machines.of(peer) == options_.machines.of(options_.rank);
  if (!sleep_flag_ || !is_near || dialling.local_failures >= max_local_failures) return {};
  return start_connecting(local_address(peer));
}

// A peer's port may take connections before the peer itself has started, so its answer is the time to see
// whether it can share memory after all.
bool Connector::switch_to_local(Rank peer, TimePoint now) {
  const auto entry = dialling_.find(peer);
  if (entry == dialling_.end()) return false;
  Dialling& dialling = entry->second;
  Descriptor socket = dial_locally(peer, dialling);
  if (!socket) return false;
  dialling.first_attempt = begin(std::move(socket), true, peer, now);
  dialling.renewed_attempts.clear();
  return true;
}

}  // namespace spikemux
