#include "simulation/witness_store.hpp"

namespace spikemux::simulation {

class WitnessStore::Client final : public Witness {
 public:
  Client(WitnessStore& store, std::string address, std::optional<Entry>& record,
         std::function<void()> on_call, std::function<void(ByteView)> on_swap)
      : store_(store),
        timeline_(store.timeline_),
        chance_(store.timeline_.chance()),
        address_(std::move(address)),
        record_(record),
        on_call_(std::move(on_call)),
        on_swap_(std::move(on_swap)) {}

  std::optional<Entry> read() override {
    begin();
    timeline_.sleep(draw_latency());
    std::optional<Entry> entry = record_;
    end();
    return entry;
  }

  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override {
    begin();
    const Entry entry{std::to_string(++store_.versions_), {content.begin(), content.end()}};
    const bool is_late = has_mishap();
    const Duration way = is_late ? chance_.spread(1ms, 20s) : draw_latency();
    const auto has_worked = std::make_shared<bool>();
    store_.settled_at_ = std::max(store_.settled_at_, timeline_.now() + way);
    timeline_.after(way, [=, &timeline = timeline_, &record = record_, tell = on_swap_, address = address_] {
      if (from != (record ? std::optional(record->version) : std::nullopt)) return;
      timeline.trace(Detail::disk, "{} takes version {}{}", address, entry.version, is_late ? ", late" : "");
      record = entry;
      *has_worked = true;
      tell(entry.content);
    });
    if (is_late) fail();
    timeline_.sleep(way);
    end();
    const bool was_repeated = has_mishap();
    return *has_worked && !was_repeated ? std::optional(entry.version) : std::nullopt;
  }

 private:
  bool has_mishap() { return store_.mishaps != 0 && chance_.one_in(store_.mishaps); }
  Duration draw_latency() { return has_mishap() ? chance_.spread(10ms, 1s) : chance_.spread(50us, 5ms); }

  [[noreturn]] void fail() const {
    timeline_.trace(Detail::disk, "{} fails", address_);
    throw WitnessAway(fmt::format("the witness {} does not answer", address_));
  }

  void begin() {
    on_call_();
    if (timeline_.now() >= store_.away_until) return;
    if (!chance_.one_in(3)) fail();
    timeline_.sleep(store_.away_until - timeline_.now());
  }

  void end() {
    timeline_.sleep(draw_latency());
    on_call_();
    if (has_mishap()) fail();
  }

  WitnessStore& store_;
  Timeline& timeline_;
  Chance& chance_;
  std::string address_;
  std::optional<Entry>& record_;
  std::function<void()> on_call_;
  std::function<void(ByteView)> on_swap_;
};

void WitnessStore::lose_records(bool only_contents) {
  for (auto& [name, record] : records_) {
    if (record && only_contents) {
      record->content.clear();
    } else {
      record.reset();
    }
  }
}

std::unique_ptr<Witness> WitnessStore::open(const std::string& address, std::uint64_t key,
                                            std::function<void()> on_call,
                                            std::function<void(ByteView)> on_swap) {
  return std::make_unique<Client>(*this, address, records_[{address, key}], std::move(on_call),
                                  std::move(on_swap));
}

}  // namespace spikemux::simulation
