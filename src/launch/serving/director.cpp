#include "launch/serving/director.hpp"

#include <fmt/format.h>

#include "launch/folder/files/parting_edit.hpp"

namespace spikemux::launch {
namespace {

/// So often, idle ranks meet. That shows them a lost rank, and that the first still advances.
constexpr std::chrono::milliseconds idle_period(100);

}  // namespace

Director::Director(const Job& job, ChangeFile file, DiskWatch& disk_watch)
    : folder_(job.folder),
      file_(std::move(file)),
      slice_steps_(job.manifest.slice_steps),
      first_goal_(job.model.last_step) {
  if (job.is_served) {
    client_.emplace();
    if (!job.is_temporary) answers_.emplace(folder_, job.manifest.model, disk_watch);
  } else if (first_goal_ < file_.end().last_step) {
    throw InputError(fmt::format(
        "a script has changed this run on its way to {0:.10g} ms, so --duration must be at least {0:.10g}",
        file_.end().last_step * job.model.step_ms));
  } else if (file_.end().goal.is_release()) {
    require_last_changes();
  }
}

void Director::require_last_changes() const {
  if (first_goal_ > file_.end().last_step) require_parting_edit(folder_, file_.read(), file_.end().last_step);
}

void Director::connect(bool returns) {
  waiting_.reset();
  has_parted_ = false;
  is_returning_ = returns;
  // A script may die before its first request, and must still find its run.
  if (!returns && answers_ && file_.end().entries == 0) answers_->cut_at({0, max_step});
  if (!returns) open_log();
  if (client_) client_->connect();
}

void Director::open_log() {
  file_.renew();
  if (client_ && file_.end().entries == 0) file_.append(advance_to(first_goal_).entry());
}

void Director::welcome_back(ScriptPlace script) {
  answers_.value().cut_at(script);
  if (waiting_ && !has_parted_ && waiting_->verb == Verb::advance) answers_->add({script});
  open_log();
  const sim::LogPlace place = replay_.value().place();
  replay_.emplace(file_.read(place));
  is_returning_ = false;
}

void Director::receive() {
  waiting_ = client_.value().receive(idle_period);
  if (!waiting_) return;
  script_ = {waiting_->number, waiting_->events_after};
  if (!answers_ || is_returning_) return;
  answers_->cut_at(script_);
  if (waiting_->verb == Verb::advance) answers_->add({script_});
}

void Director::rewind() { changes_ = replay_.emplace(file_.read()).place().chain; }

void Director::release() {
  if (!file_.end().goal.is_release()) file_.append(sim::Advance::release().entry());
}

Order Director::next(bool stops) {
  open_.reset();
  // A replay waits for the script too, which alone knows the events that it lacks.
  if (client_ && !waiting_ && !file_.end().goal.is_release()) {
    if (!stops && !has_parted_) {
      receive();
      if (!waiting_ && !client_->is_gone()) return {};
    }
    if (!waiting_) waiting_ = part();
    if (!waiting_ && !is_returning_) release();
    if (waiting_ && waiting_->number > file_.end().entries) {
      throw Fault(  // The script still has them, so it may start anew.
          "changes.log and its spare were both damaged while the run went on, so some of the script's "
          "changes are not known; run the script again");
    }
  }
  if (std::optional<sim::LogEntry> entry = replay_ ? replay_->next() : std::nullopt) {
    if (entry->kind != sim::EntryKind::advance) changes_ = replay_.value().place().chain;
    return {static_cast<Verb>(entry->kind), waiting_ ? waiting_->events_after : max_step, 0,
            std::move(entry->body)};
  }
  replay_.reset();
  // Only now, or a log that has lost its end would pass for a whole one before a checkpoint could show that.
  if (!client_ && !file_.end().goal.is_release()) {
    if (std::optional<Order> edit = part()) return take(std::move(*edit));
    require_last_changes();
    release();
  }
  if (file_.end().goal.is_release())
    return {Verb::advance, max_step, 0, sim::Advance::release().entry().body};
  return take(std::exchange(waiting_, {}).value());
}

std::optional<Order> Director::part() {
  if (std::exchange(has_parted_, true)) return {};
  std::optional<Bytes> edit = unlogged_parting_edit(folder_, file_.read(), file_.end().last_step);
  if (!edit || edit->empty()) return {};
  return Order{Verb::edit, max_step, file_.end().entries, std::move(*edit)};
}

Order Director::take(Order order) {
  if (order.number <
      file_.end().entries) {  // The replay has just done it, and sent the events of an advance.
    if (order.verb != Verb::advance) send(Reply::done, {});
    return {};
  }
  if (order.verb != Verb::advance) return open_.emplace(std::move(order));
  const auto last = ByteReader(order.body).get<Step>();
  if (last <= file_.end().last_step || last >= max_step) {
    send(Reply::refused, text_bytes(fmt::format("a run can go on only to a later step below {}", max_step)));
    return {};
  }
  sim::LogEntry entry = advance_to(last).entry();
  file_.append(entry);
  order.body = std::move(entry.body);
  return order;
}

void Director::accept() {
  if (!open_) return;
  file_.append({static_cast<sim::EntryKind>(open_->verb), std::move(open_->body)});
  changes_ = file_.end().chain;
  open_.reset();
  send(Reply::done, {});
}

void Director::answer(Reply kind, ByteView body) {
  if (answers_ && !has_parted_) {
    Answer stored{script_, Verb::advance, kind, {}, {body.begin(), body.end()}};
    if (kind != Reply::events)
      std::tie(stored.verb, stored.question) = std::tie(open_.value().verb, open_->body);
    answers_->add(stored);
    script_.step = stored.step();
  }
  send(kind, body);
}

void Director::send(Reply kind, ByteView body) {
  if (!has_parted_) client_.value().send(kind, body);
}

void Director::secure(bool checks_all) {
  file_.secure(checks_all);
  if (answers_) answers_->sync();
}

bool Director::refuse(const std::string& why) {
  if (open_) answer(Reply::refused, text_bytes(why));
  return open_.has_value();
}

}  // namespace spikemux::launch
