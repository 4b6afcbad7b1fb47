#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "base/reading.hpp"
#include "simulator/output/destination.hpp"
#include "simulator/output/figure.hpp"
#include "simulator/output/vitals_curves.hpp"

namespace spikemux::sim {
namespace {

using Renderer = std::string (*)(const Picture&);

Renderer renderer_for(const Path& output) {
  std::string ending = output.extension().string();
  for (char& letter : ending) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  if (ending == ".svg") return render_svg;
  if (ending != ".png" && ending != ".pdf") {
    throw InputError(fmt::format("the plot's file must end in .svg, .png or .pdf: {}", output.string()));
  }
#ifdef SPIKEMUX_HAS_CAIRO
  return ending == ".png" ? render_png : render_pdf;
#else
  throw InputError("PNG and PDF need cairo, which this spikemux was built without; plot to an .svg file");
#endif
}

WallTime read_wall_time(const Path& file) {
  WallTime time;
  const std::optional<std::string> text = read_file(file);
  if (!text) return time;
  try {
    const auto report = nlohmann::ordered_json::parse(*text);
    const auto seconds = [](const nlohmann::ordered_json& object, const std::string& key) {
      return object.contains(key) && object[key].is_number() ? object[key].get<double>() : 0.0;
    };
    time.real_time_factor = seconds(report, "real_time_factor");
    time.phases_s.emplace_back("build", seconds(report, "build_s"));
    if (!report.contains("phase_s")) {  // the reference's
      time.phases_s.emplace_back("simulate", seconds(report, "simulate_s"));
      return time;
    }
    for (const auto& phase : report.at("phase_s").items())
      time.phases_s.emplace_back(phase.key(), seconds(report.at("phase_s"), phase.key()));
    time.phases_s.emplace_back("final save", seconds(report, "final_save_s"));
  } catch (const nlohmann::json::exception& error) {
    throw FormatError(fmt::format("{} is damaged: {}", file.string(), error.what()));
  }
  return time;
}

}  // namespace

Step plot_run(const RunFolder& run, const SpikeFilter& filter, const Path& output,
              const VitalsCourse& vitals) {
  const Renderer render = renderer_for(output);
  Selection selection(run, filter);
  if (selection.steps().last < selection.steps().first) {
    throw InputError(fmt::format("there is no step to plot: the record of {} holds the first {} ms",
                                 run.path.string(), selection.time().milliseconds(selection.last_step())));
  }
  OutputStream out(output);
  const PlottedActivity activity = measure_activity(selection);
  std::vector<CurvePanel> panels;
  if (!filter.population && !filter.neurons) panels = vitals_panels(vitals, activity);
  std::ranges::move(measure_curves(selection, activity), std::back_inserter(panels));
  out.write(render(
      draw_figure(activity, panels, run.has_report ? read_wall_time(run.path / "report.json") : WallTime())));
  out.finish();
  return selection.last_step();
}

}  // namespace spikemux::sim
