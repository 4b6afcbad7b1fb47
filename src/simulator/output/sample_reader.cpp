#include "simulator/output/sample_reader.hpp"

#include "simulator/model/values/names.hpp"

namespace spikemux::sim {

const Recorder& recorder_named(const Model& model, const std::string& name) {
  if (model.recorders.empty()) throw InputError("the run's model has no [[recorder]]");
  Names known;
  for (const Recorder& recorder : model.recorders) {
    if (recorder.name == name) return recorder;
    known.push_back(recorder.name);
  }
  throw InputError(describe_unknown("recorder", name, known));
}

std::vector<std::string_view> value_names(const Recorder& recorder) {
  std::vector<std::string_view> names;
  std::visit(Cases{[&](const Multimeter& meter) {
                     for (const Recordable* recordable : meter.recordables) names.push_back(recordable->name);
                   },
                   [&](const auto& /*of_weights*/) { names.emplace_back("weight"); }},
             recorder.model);
  return names;
}

void refuse_samples_of(const Recorder& recorder) {
  throw FormatError("the samples of " + recorder.name + " do not fit the run's model");
}

SampleReader::SampleReader(const Selection& selection, const Recorder& recorder)
    : recorder_(recorder), steps_(selection.steps()), reader_(selection.open_record()) {}

std::span<const Sample> SampleReader::next() {
  constexpr std::size_t enough = 16384;
  portion_.clear();
  for (;; rest_ = rest_.subspan(1)) {
    if (rest_.empty()) rest_ = reader_->next_samples();
    if (rest_.empty()) return portion_;
    const Sample& sample = rest_.front();
    if (sample.step > (portion_.empty() ? steps_.last : portion_.front().step)) return portion_;
    if (sample.step < steps_.first || sample.recorder != recorder_.id) continue;
    if (portion_.size() >= enough && sample.source != portion_.back().source) return portion_;
    portion_.push_back(sample);
  }
}

}  // namespace spikemux::sim
