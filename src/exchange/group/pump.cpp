#include "exchange/group/pump.hpp"

#include <utility>

namespace spikemux::group {
namespace {

using namespace std::chrono_literals;

constexpr Duration hasty_nap = 1ms;
constexpr Duration haste_lasts = 20ms;
constexpr Duration longest_sleep = 250ms;
/// Counted in ticks, since a pause of the whole process says nothing of the main task.
constexpr unsigned ticks_to_oversleep = longest_sleep / Pump::tick + 2;
/// For telling peers how the run ended.
constexpr Duration longest_linger = 3s;

}  // namespace

Pump::Pump(Transport& transport, Scheduler& scheduler, Client& client)
    : transport_(transport),
      scheduler_(scheduler),
      client_(client),
      phase_(mix(transport.machines().of(transport.rank())) % tick.count()),
      last_tick_(scheduler.now()) {
  for (Sleeper& task : tasks_) task.signal = scheduler.make_signal();
  service_.signal = scheduler.make_signal();
}

void Pump::start() {
  task_ = scheduler_.spawn([this] { serve(); });
}

void Pump::stop() {
  {
    const Lock held = lock();
    stopping_ = true;
    rouse(service_);
  }
  task_.reset();
}

void Pump::poll() {
  transport_.poll(client_);
  client_.after_poll();
}

void Pump::sleep(Channel channel, Lock& lock) {
  Sleeper& task = tasks_[index_of(channel)];
  if (channel != Channel::main) return block(task, State::on_signal, longest_sleep, lock);
  ++main_visits_;
  if (on_transport_) rouse(service_);  // which wakes this task once it has left the transport
  block(task, on_transport_ ? State::on_signal : State::on_transport, longest_sleep, lock);
  poll();
}

void Pump::block(Sleeper& sleeper, State state, Duration limit, Lock& lock) {
  sleeper.state = state;
  if (state == State::on_transport) on_transport_ = &sleeper;
  lock.unlock();
  if (state == State::on_transport) {
    transport_.wait(limit, &sleeper != &service_);
  } else {
    sleeper.signal->wait(limit);
  }
  lock.lock();
  if (state == State::on_transport) on_transport_ = nullptr;
  sleeper.state = State::awake;
}

void Pump::rouse(Sleeper& sleeper) {
  const State state = std::exchange(sleeper.state, State::awake);
  if (state == State::on_transport) {
    transport_.wake();
  } else if (state != State::awake) {
    sleeper.signal->notify();
  }
}

void Pump::notify(Channel channel) { rouse(tasks_[index_of(channel)]); }

void Pump::notify_all() {
  for (Sleeper& task : tasks_) rouse(task);
}

void Pump::hasten() {
  hastened_ = true;
  if (service_.state == State::napping) rouse(service_);
}

void Pump::serve() {
  Lock held = lock();
  try {
    while (!stopping_) serve_once(held);
    const TimePoint deadline = scheduler_.now() + longest_linger;
    while (!client_.may_stop() && scheduler_.now() < deadline) {
      hastened_ = true;
      serve_once(held);
    }
  } catch (const std::exception&) {
    if (!held.owns_lock()) held.lock();
    client_.on_failure(std::current_exception());
  }
}

// A machine's processes tick together. They exchange in lockstep, so each interruption holds all of them up.
TimePoint Pump::next_tick() const {
  return last_tick_ + tick - (last_tick_.time_since_epoch() + phase_) % tick;
}

void Pump::serve_once(Lock& lock) {
  // A main task that is stuck in its wait must not leave the process deaf: it is slow, and not cut off.
  if (!on_transport_ || still_ticks_ >= ticks_to_oversleep) poll();
  const TimePoint now = scheduler_.now();
  if (now >= next_tick()) {
    ++still_ticks_;
    client_.on_tick(now - std::exchange(last_tick_, now));
  }
  if (std::exchange(hastened_, false)) hasty_until_ = now + haste_lasts;

  const bool main_is_still = std::exchange(visits_seen_, main_visits_) == main_visits_;
  const bool main_is_driving = on_transport_ != nullptr;
  if (!main_is_still || !main_is_driving) still_ticks_ = 0;
  const Duration until_tick = next_tick() - now;
  if (main_is_still && !main_is_driving) {
    block(service_, State::on_transport, stopping_ ? hasty_nap : until_tick, lock);
    if (main_task().state == State::on_signal && visits_seen_ != main_visits_) rouse(main_task());
  } else if (!main_is_still && (now < hasty_until_ || client_.is_congested())) {
    block(service_, State::on_signal, hasty_nap, lock);
  } else {
    block(service_, State::napping, until_tick, lock);
  }
}

}  // namespace spikemux::group
